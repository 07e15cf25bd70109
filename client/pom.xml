<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tessera-client</artifactId>
  <name>Tessera client</name>
  <description>Runs jobs, and reads and updates tables, from a Java application.</description>
  <properties>
    <sources.phase>package</sources.phase>
    <!-- Applications on Java 17 depend on this module. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-net</artifactId>
    </dependency>
  </dependencies>
</project>
