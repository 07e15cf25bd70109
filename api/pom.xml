<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tessera-api</artifactId>
  <name>Tessera API</name>
  <description>What a job is written against: tables, kernels, merges, codecs and output.</description>
  <properties>
    <sources.phase>package</sources.phase>
    <!-- Applications on Java 17 depend on this module. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
