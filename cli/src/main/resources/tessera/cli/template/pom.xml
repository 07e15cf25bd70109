<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>org.example</groupId>
  <artifactId>@NAME@</artifactId>
  <version>1.0</version>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>25</maven.compiler.release>
    <!-- Tessera is in no public repository, so its jars are kept with the project. -->
    <tessera.lib>${project.basedir}/lib</tessera.lib>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-api</artifactId>
      <version>@VERSION@</version>
      <scope>system</scope>
      <systemPath>${tessera.lib}/tessera-api.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-graph</artifactId>
      <version>@VERSION@</version>
      <scope>system</scope>
      <systemPath>${tessera.lib}/tessera-graph.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-testkit</artifactId>
      <version>@VERSION@</version>
      <scope>system</scope>
      <systemPath>${tessera.lib}/tessera-testkit.jar</systemPath>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>@NAME@</finalName>
    <plugins>
      <!-- Finds a JDK 25 or newer, even if Maven itself runs on an older one. -->
      <plugin>
        <artifactId>maven-toolchains-plugin</artifactId>
        <version>3.3.0</version>
        <executions>
          <execution>
            <goals>
              <goal>select-jdk-toolchain</goal>
            </goals>
            <configuration>
              <version>[25,)</version>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <version>3.3.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <argLine>--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED -Dslf4j.internal.verbosity=ERROR</argLine>
          <!-- The core that the test kit runs. A job cannot compile against it by accident. -->
          <additionalClasspathElements>
            <element>${tessera.lib}/tessera-formats.jar</element>
            <element>${tessera.lib}/tessera-core.jar</element>
            <element>${tessera.lib}/tessera-protocol.jar</element>
            <element>${tessera.lib}/slf4j-api.jar</element>
          </additionalClasspathElements>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.4.2</version>
      </plugin>
    </plugins>
  </build>
</project>
