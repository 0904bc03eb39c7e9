# A first build failed on a missing `.part` file

**Found by** a run of `.ci/run` with an empty Maven repository, beside a second build. It failed with `jackson-dataformat-cbor-3.3.0.pom.part (No such file or directory)`.

**Cause.** Maven 3.8 downloads an artifact to a fixed `.part` name, so that it can resume. One of two parallel downloads renames the file while the other uses it. MRESOLVER-65 reports the same between the threads of one build, which `bin/build` and `bin/test` have.

**Fix.** `bin/maven` turns resumption off, so each download has its own temporary file. An interrupted download starts again.

**Test.** None. With a `file:` mirror the failure did not repeat in 30 single builds or 15 pairs, with or without the option.
