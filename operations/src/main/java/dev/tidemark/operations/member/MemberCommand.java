package dev.tidemark.operations.member;

import picocli.CommandLine.Command;

/** Groups the commands that change which servers form a cluster and what each does. */
@Command(
    name = "member",
    description = "Add, remove, replace and drain servers.",
    subcommands = {
      AddCommand.class,
      PromoteCommand.class,
      RemoveCommand.class,
      ReplaceCommand.class,
      TransferPrimaryCommand.class,
      DrainCommand.class,
      SafeToStopCommand.class,
      ConvertCommand.class,
      TrustDiskCommand.class,
      RecoverCommand.class
    })
public final class MemberCommand {}
