package dev.tidemark.operations.inspect;

import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects commits by who made them. */
public final class CommitFilterOptions {
  @Option(names = "--label", paramLabel = "LABEL", description = "Only commits with this label.")
  private @Nullable String label;

  @Option(
      names = "--writer",
      paramLabel = "NAME",
      description = "Only commits whose client's certificate has this common name.")
  private @Nullable String writer;

  @Option(
      names = "--client",
      paramLabel = "NAME",
      description = "Only commits whose client chose this name.")
  private @Nullable String clientName;

  public boolean hasCondition() {
    return label != null || writer != null || clientName != null;
  }

  /** Also selects by {@code oids}, unless that is empty. */
  public CommitFilter createFilter(long... oids) {
    try {
      CommitFilter filter = CommitFilter.ALL.withOids(oids);
      filter = label == null ? filter : filter.withLabel(label);
      filter = writer == null ? filter : filter.withWriter(writer);
      return clientName == null ? filter : filter.withClientName(clientName);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, String.valueOf(e.getMessage()), e);
    }
  }
}
