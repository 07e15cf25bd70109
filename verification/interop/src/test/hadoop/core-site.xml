<?xml version="1.0" encoding="UTF-8"?>
<!-- For Store.HADOOP. Tessera reaches a fallback link through Hadoop's general interface. -->
<configuration>
  <property>
    <name>fs.viewfs.mounttable.fallback.linkFallback</name>
    <value>file:///</value>
  </property>
</configuration>
