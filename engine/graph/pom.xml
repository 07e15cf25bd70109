<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tessera-graph</artifactId>
  <name>Tessera graph library</name>
  <description>Edge tables and their loader, for jobs on graphs.</description>
  <properties>
    <sources.phase>package</sources.phase>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-formats</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
    </dependency>
  </dependencies>
</project>
