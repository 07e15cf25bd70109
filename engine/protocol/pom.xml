<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tessera</groupId>
    <artifactId>tessera</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tessera-protocol</artifactId>
  <name>Tessera protocol</name>
  <description>The messages that nodes and clients exchange, and their encoding.</description>
  <properties>
    <!-- Applications on Java 17 depend on this module. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.tessera</groupId>
      <artifactId>tessera-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <executions>
          <execution>
            <!-- Frames.BUILD: of the sources, so that it does not depend on who compiles them. -->
            <id>checksum-of-sources</id>
            <phase>generate-resources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <property name="work" value="${project.build.directory}/antrun"/>
                <property name="into" value="${project.build.outputDirectory}/tessera/protocol"/>
                <concat destfile="${work}/sources" encoding="UTF-8">
                  <sort>
                    <fileset dir="${project.basedir}/../..">
                      <include name="api/src/main/**/*.java"/>
                      <include name="client/src/main/**/*.java"/>
                      <include name="engine/core/src/main/**/*.java"/>
                      <include name="frontier/src/main/**/*.java"/>
                      <include name="engine/graph/src/main/**/*.java"/>
                      <include name="jobs/src/main/**/*.java"/>
                      <include name="engine/net/src/main/**/*.java"/>
                      <include name="engine/protocol/src/main/**/*.java"/>
                      <include name="engine/server/src/main/**/*.java"/>
                      <include name="engine/formats/src/main/**/*.java"/>
                    </fileset>
                  </sort>
                  <filterchain>
                    <deletecharacters chars="\r"/>
                  </filterchain>
                </concat>
                <checksum file="${work}/sources" algorithm="SHA-256" property="checksum"/>
                <echo file="${work}/build" message="${checksum}"/>
                <!-- Only if it has changed: a newer file would have everything compiled again. -->
                <copy todir="${into}" overwrite="true">
                  <fileset file="${work}/build">
                    <different targetdir="${into}"/>
                  </fileset>
                </copy>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
