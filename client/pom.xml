<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.5.0</version>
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
  <build>
    <plugins>
      <!-- One jar with its own Netty, for applications such as Spark that have another version. -->
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.1</version>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
            <configuration>
              <shadedArtifactAttached>true</shadedArtifactAttached>
              <shadedClassifierName>all</shadedClassifierName>
              <artifactSet>
                <includes>
                  <include>dev.tessera:*</include>
                  <include>io.netty:*</include>
                  <!-- Not relocated, so that an application's own logging takes its place. -->
                  <include>org.slf4j:slf4j-api</include>
                </includes>
                <!-- Without native code it uses the JDK's sockets and TLS. -->
                <excludes>
                  <exclude>io.netty:netty-transport-native-epoll</exclude>
                  <exclude>io.netty:netty-tcnative-boringssl-static</exclude>
                </excludes>
              </artifactSet>
              <relocations>
                <relocation>
                  <pattern>io.netty</pattern>
                  <shadedPattern>tessera.shaded.io.netty</shadedPattern>
                </relocation>
              </relocations>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>META-INF/**</exclude>
                  </excludes>
                </filter>
              </filters>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
