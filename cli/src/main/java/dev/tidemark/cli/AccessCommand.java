package dev.tidemark.cli;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.CollectionLayout;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.operations.access.PolicyEditor;
import dev.tidemark.operations.access.PolicyListing;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that limit what the certificates of the role write may change. */
@Command(
    name = "access",
    description = "Limit a certificate's writes to some collections.",
    subcommands = {
      AccessCommand.GrantAccess.class,
      AccessCommand.RemoveGrant.class,
      AccessCommand.SetDefault.class,
      AccessCommand.ListPolicy.class,
      AccessCommand.ResetPolicy.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class AccessCommand {
  private enum Access {
    READ,
    WRITE
  }

  private AccessCommand() {}

  /** Prints the policy that results. */
  abstract static class PolicyCommand implements Callable<Integer> {
    @Mixin private ConnectionOptions connection;
    @Mixin private OutputOptions output;

    abstract AccessPolicy runCommand(PolicyEditor editor);

    @Override
    public Integer call() {
      try (PolicyEditor editor = new PolicyEditor(connection)) {
        return PolicyListing.printPolicy(withCurrentNames(runCommand(editor), editor), output);
      }
    }

    /** A grant follows its collection when an application renames or exchanges roots. */
    private static AccessPolicy withCurrentNames(AccessPolicy policy, PolicyEditor editor) {
      if (policy.grants().values().stream().allMatch(grant -> grant.collections().isEmpty())) {
        return policy;
      }
      Map<Long, String> namesByOid = new HashMap<>();
      try {
        for (CollectionLayout layout :
            CollectionLayout.listLayouts(editor.getCluster().getClient())) {
          namesByOid.merge(layout.oid(), layout.name(), (first, next) -> first + "," + next);
        }
      } catch (RefusedException | SchemaException unreadable) {
        // The policy is stored already, and its repair must not depend on the application's data.
        System.err.println(
            "Warning: the names are those at the time of each grant: "
                + Text.escape(String.valueOf(unreadable.getMessage())));
      }
      return policy.mapCollections(
          each -> each.withName(namesByOid.getOrDefault(each.oid(), each.name())));
    }
  }

  @Command(
      name = "grant",
      description = "Set a name's access to collections. It then writes only what was granted.")
  static final class GrantAccess extends PolicyCommand {
    static final class Scope {
      @Option(
          names = "--collection",
          split = ",",
          paramLabel = "COLLECTION",
          description = "Indexed collections, by name.")
      List<String> collectionNames = new ArrayList<>();

      @Option(names = "--all", description = "The whole database.")
      boolean all;
    }

    @Parameters(paramLabel = "NAME", description = "The certificate's common name.")
    private String name;

    @ArgGroup(multiplicity = "1")
    private Scope scope;

    @Option(
        names = "--role",
        paramLabel = "read|write",
        defaultValue = "write",
        description = "read withdraws the right to write. Default: write.")
    private Access access;

    @Option(
        names = "--type",
        split = ",",
        paramLabel = "TYPE",
        description =
            "Stored type names to add to one collection's grant, or with --role read to withdraw. A new grant has the types of the collection.")
    private List<String> typeNames = new ArrayList<>();

    @Override
    AccessPolicy runCommand(PolicyEditor editor) {
      if (name.isBlank()) {
        throw new CommandException(ExitCode.USAGE, "NAME is empty");
      }
      if (!typeNames.isEmpty() && scope.collectionNames.size() != 1) {
        throw new CommandException(ExitCode.USAGE, "--type needs exactly one --collection");
      }
      if (typeNames.stream().anyMatch(String::isBlank)) {
        throw new CommandException(ExitCode.USAGE, "--type has an empty name");
      }
      if (scope.all) {
        Grant grant = access == Access.WRITE ? Grant.EVERYTHING : Grant.NOTHING;
        return editor.updatePolicy(policy -> policy.withGrant(name, grant));
      }
      TidemarkClient client = editor.getCluster().getClient();
      AccessPolicy requested =
          editor.updatePolicy(policy -> policy.withGrant(name, changeGrant(policy, client)));
      // A primary of release 0.4 drops the types.
      AccessPolicy stored = editor.readPolicy();
      if (!typeNames.isEmpty()) {
        checkTypesStored(name, requested.resolveGrant(name), stored.resolveGrant(name));
      }
      return stored;
    }

    /** Fails if {@code stored} admits any type in a collection that {@code requested} limits. */
    static void checkTypesStored(String name, Grant requested, Grant stored) {
      for (GrantedCollection collection : stored.collections()) {
        if (collection.typeNames() == null
            && requested
                .findCollection(collection.oid())
                .map(GrantedCollection::typeNames)
                .isPresent()) {
          throw new CommandException(
              ExitCode.FAILURE,
              "--type was not stored, because the primary runs release 0.4: %s may now write any type in %s. Repeat the command once all servers are upgraded"
                  .formatted(name, collection.name()));
        }
      }
    }

    private Grant changeGrant(AccessPolicy policy, TidemarkClient client) {
      List<CollectionLayout> layouts = CollectionLayout.listLayouts(client);
      Grant current = policy.resolveGrant(name);
      if (access == Access.READ && current.unrestricted()) {
        throw new CommandException(
            ExitCode.USAGE,
            "%s may write everything. Grant it the collections that it needs, or pass --all --role read"
                .formatted(name));
      }
      List<GrantedCollection> collections = new ArrayList<>(current.collections());
      for (String collectionName : scope.collectionNames.stream().map(String::strip).toList()) {
        // The stored name counts only if no collection has it: that of the grant may be deleted.
        if (access == Access.READ
            && layouts.stream().noneMatch(each -> each.name().equals(collectionName))
            && collections.removeIf(each -> isUnnamed(each, collectionName, layouts))) {
          continue;
        }
        CollectionLayout layout = findLayout(layouts, collectionName);
        long oid = layout.oid();
        collections.removeIf(each -> each.oid() == oid || isUnnamed(each, collectionName, layouts));
        if (access == Access.WRITE || (!typeNames.isEmpty() && current.containsCollection(oid))) {
          collections.add(
              new GrantedCollection(collectionName, oid, changeTypes(current, layout, client)));
        }
      }
      return new Grant(false, collections);
    }

    private Set<String> changeTypes(Grant current, CollectionLayout layout, TidemarkClient client) {
      Set<String> grantedNames =
          new TreeSet<>(
              current
                  .findCollection(layout.oid())
                  .map(GrantedCollection::typeNames)
                  .orElseGet(() -> layout.readTypeNames(client)));
      for (String typeName : typeNames.stream().map(String::strip).toList()) {
        if (access == Access.WRITE) {
          grantedNames.add(typeName);
        } else {
          grantedNames.remove(typeName);
        }
      }
      return grantedNames;
    }

    /** Returns whether {@code granted} had {@code collectionName}, and has no name now. */
    private static boolean isUnnamed(
        GrantedCollection granted, String collectionName, List<CollectionLayout> layouts) {
      return granted.name().equals(collectionName)
          && layouts.stream().noneMatch(layout -> layout.oid() == granted.oid());
    }

    private static CollectionLayout findLayout(
        List<CollectionLayout> layouts, String collectionName) {
      return layouts.stream()
          .filter(layout -> layout.name().equals(collectionName))
          .findFirst()
          .orElseThrow(
              () ->
                  new CommandException(
                      ExitCode.USAGE,
                      "No collection is named %s; the collections are %s"
                          .formatted(
                              collectionName,
                              layouts.stream().map(CollectionLayout::name).toList())));
    }
  }

  @Command(name = "remove", description = "Forget a name's grant, so that the default applies.")
  static final class RemoveGrant extends PolicyCommand {
    @Parameters(paramLabel = "NAME", description = "The certificate's common name.")
    private String name;

    @Override
    AccessPolicy runCommand(PolicyEditor editor) {
      if (!editor.readPolicy().grants().containsKey(name)) {
        throw new CommandException(ExitCode.USAGE, name + " has no grant");
      }
      return editor.updatePolicy(policy -> policy.withGrant(name, null));
    }
  }

  @Command(name = "default", description = "Set the access of the names without a grant.")
  static final class SetDefault extends PolicyCommand {
    @Option(
        names = "--role",
        required = true,
        paramLabel = "read|write",
        description = "A new database has write.")
    private Access access;

    @Override
    AccessPolicy runCommand(PolicyEditor editor) {
      return editor.updatePolicy(policy -> policy.withOthersReadOnly(access == Access.READ));
    }
  }

  @Command(name = "list", description = "Show the grants and the revoked certificates.")
  static final class ListPolicy extends PolicyCommand {
    @Override
    AccessPolicy runCommand(PolicyEditor editor) {
      return editor.readPolicy();
    }
  }

  @Command(
      name = "reset",
      description = "Delete all grants and revocations, also if their record is damaged.")
  static final class ResetPolicy extends PolicyCommand {
    @Option(
        names = "--accept-revoked-certificates",
        required = true,
        description = "Confirms that revoked certificates become valid again.")
    boolean confirmed;

    @Override
    AccessPolicy runCommand(PolicyEditor editor) {
      editor.resetPolicy();
      return AccessPolicy.EMPTY;
    }
  }
}
