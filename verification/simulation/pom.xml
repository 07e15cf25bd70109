<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tessera-simulation</artifactId>
  <name>Tessera simulator</name>
  <description>Runs a whole cluster deterministically in one process, with injected faults.</description>
  <dependencies>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-testkit</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-frontier</artifactId>
      <exclusions>
        <!-- With a logger, every simulated node would write to the console. -->
        <exclusion>
          <groupId>org.slf4j</groupId>
          <artifactId>slf4j-jdk14</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-jobs</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <excludedGroups>jazzer,planted</excludedGroups>
        </configuration>
        <executions>
          <!-- The planted bugs take all cores, so no other class runs beside them. -->
          <execution>
            <id>planted</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>planted</groups>
              <excludedGroups combine.self="override"/>
              <forkCount>1</forkCount>
            </configuration>
          </execution>
          <!-- Jazzer instruments the JVM that it runs in, which would slow every seed. -->
          <execution>
            <id>fuzz</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>jazzer</groups>
              <excludedGroups combine.self="override"/>
              <argLine>${test.jvm.options}</argLine>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
