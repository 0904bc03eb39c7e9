<?xml version="1.0" encoding="UTF-8"?>
<!-- Puts the cases under the formatter and the analysers in bin/test. run.py runs them. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidemark</groupId>
    <artifactId>tidemark-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tidemark-known-bugs</artifactId>

  <properties>
    <!-- A compact source file cannot have a package. -->
    <errorprone.test>${errorprone.common} -Xep:NullAway:OFF -Xep:DefaultPackage:OFF</errorprone.test>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-spring-boot-starter</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <testSourceDirectory>cases</testSourceDirectory>
  </build>
</project>
