package dev.tern.cli.file;

import dev.tern.cli.common.KindName;
import dev.tern.cli.common.ResourceFinder;
import dev.tern.config.field.Literals;
import dev.tern.config.field.Refusal;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.model.Addresses;
import dev.tern.model.Kind;
import dev.tern.node.Suggestions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The operations in some files, each with its place. A document is one resource, a list of them, or
 * an object with such a list and perhaps a {@code tenant} for them all. {@code op} defaults to put.
 * What the operations say is left for the cluster to check.
 */
public final class OperationFiles {
  private static final List<String> LISTS = List.of("resources", "ops", "items");

  private final List<ObjectNode> ops = new ArrayList<>();
  private final List<YamlValue> sources = new ArrayList<>();

  /**
   * The last operation on each kind, tenant and name, later patches aside, as an index into {@link
   * #ops}.
   */
  private final Map<List<String>, Integer> latest = new HashMap<>();

  /** How many documents said that their list is empty, as an export of nothing does. */
  private int emptyLists;

  /** The files that have neither such a list nor a resource. */
  private final List<String> blankFiles = new ArrayList<>();

  /** The tenants that documents name for their lists, which may be empty. */
  private final Set<String> tenants = new HashSet<>();

  private OperationFiles() {}

  /** Reads files, the YAML and JSON files in folders, and standard input for {@code -}. */
  public static OperationFiles read(List<Path> paths, @Nullable String tenant) throws IOException {
    OperationFiles manifest = new OperationFiles();
    for (Path path : paths) {
      if (path.toString().equals("-")) {
        manifest.read("<stdin>", System.in, tenant);
        continue;
      }
      for (Path file : filesAt(path)) {
        try (InputStream in = Files.newInputStream(file)) {
          manifest.read(file.toString(), in, tenant);
        }
      }
    }
    if (manifest.ops.isEmpty() && manifest.emptyLists == 0) {
      throw new IllegalArgumentException(
          "found no resources in "
              + String.join(", ", paths.stream().map(Path::toString).toList()));
    }
    return manifest;
  }

  public List<ObjectNode> ops() {
    return ops;
  }

  public Set<String> tenants() {
    return tenants;
  }

  /** A template or a download that fails leaves a blank file, which is no reason to prune. */
  public void requireNoneBlank() {
    if (!blankFiles.isEmpty()) {
      throw new IllegalArgumentException(
          blankFiles.getFirst()
              + " has no resources, so --prune would delete what it described; if you mean that, remove it or write []");
    }
  }

  /** A folder's subfolders are not read, so pruning would delete what their files describe. */
  public static void requireNoneSkipped(List<Path> paths) throws IOException {
    List<Path> folders = paths.stream().filter(Files::isDirectory).toList();
    Set<Path> read = new HashSet<>();
    for (Path path : paths) {
      for (Path file :
          Files.isRegularFile(path) || Files.isDirectory(path) ? filesAt(path) : List.<Path>of()) {
        read.add(file.toRealPath());
      }
    }
    for (Path folder : folders) {
      try (Stream<Path> below = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : below.filter(OperationFiles::isManifest).toList()) {
          boolean hidden = ("/" + folder.relativize(file)).contains("/.");
          if (!hidden && !read.contains(file.toRealPath())) {
            throw new IllegalArgumentException(
                file
                    + " is in a subfolder, which is not read, so --prune would delete what it describes; give its folder to -f too");
          }
        }
      }
    }
  }

  private static boolean isManifest(Path file) {
    return String.valueOf(file.getFileName()).matches("(?i)[^.].*\\.(ya?ml|json)");
  }

  /**
   * A delete for each resource that the files put, under the same conditions. Other operations
   * cannot be taken back.
   */
  public List<ObjectNode> deletions() {
    for (int i = 0; i < ops.size(); i++) {
      if (!ops.get(i).path("op").asString("").equalsIgnoreCase("put")) {
        throw sources.get(i).nearest("op").error("only what a file puts can be deleted through it");
      }
    }
    return ops.stream().map(OperationFiles::deletion).toList();
  }

  private static ObjectNode deletion(ObjectNode put) {
    ObjectNode op = put.deepCopy().retain("kind", "tenant", "name", "revision", "if_revision");
    if (op.path("if_revision").asLong(-1) == 0) {
      op.remove("if_revision"); // It only made the put create-only.
    }
    return op.put("op", "delete");
  }

  /**
   * A floating IP with no way out, and a port with a reserved MAC, can only be made as something
   * that was read, so they stay that. So does a port with what only operators may set.
   */
  public void ignoreRevisions() {
    Map<ResourceName, JsonNode> read = new HashMap<>();
    for (ObjectNode op : ops) {
      if (op.remove("revision") != null && ResourceFinder.is("put", op)) {
        read.put(ResourceFinder.nameOf(op), op);
      }
    }
    read.forEach(
        (name, op) -> {
          if (name.kind() == Kind.PORT
              ? hasReservedMac(op) || op.hasNonNull("limits") || op.hasNonNull("locked")
              : name.kind() == Kind.FLOATING_IP && lacksWayOut(op, read)) {
            ((ObjectNode) op).put("revision", Operation.ANY_READ);
          }
        });
  }

  private static boolean hasReservedMac(JsonNode port) {
    try {
      return port.findValuesAsString("mac").stream()
          .mapToLong(Literals::mac)
          .anyMatch(Addresses::isForSharing);
    } catch (Refusal _) {
      return false; // The cluster will name the mistake.
    }
  }

  private static boolean lacksWayOut(JsonNode floatingIp, Map<ResourceName, JsonNode> read) {
    JsonNode subnet = referent(referent(floatingIp, Kind.PORT, read), Kind.SUBNET, read);
    JsonNode router = referent(subnet, Kind.ROUTER, read);
    return !subnet.isMissingNode()
        && !router.path("external_network").equals(floatingIp.path("external_network"));
  }

  private static JsonNode referent(JsonNode from, Kind kind, Map<ResourceName, JsonNode> read) {
    return read.getOrDefault(
        new ResourceName(
            kind,
            ResourceFinder.composed(from.path("tenant")),
            ResourceFinder.composed(from.path(kind.toString()))),
        MissingNode.getInstance());
  }

  /** Whether every resource is as {@code tern get} printed it. */
  public boolean isExport() {
    return sources.stream().allMatch(OperationFiles::describes)
        && ops.stream().allMatch(op -> op.has("revision"));
  }

  /** Where a field of an operation was written. For one made up later, where its resource was. */
  @SuppressWarnings("ReferenceEquality")
  public // Two operations may be equal.
  @Nullable YamlValue sourceOf(JsonNode op, String field) {
    for (int i = 0; i < ops.size(); i++) {
      if (ops.get(i) == op) {
        return sources.get(i).nearest(field);
      }
    }
    Integer index = latest.get(identity(op));
    return index == null ? null : sources.get(index);
  }

  /** Kind, tenant and name as the cluster reads them, which need not be valid. */
  static List<String> identity(JsonNode op) {
    return Stream.of("kind", "tenant", "name").map(op::path).map(ResourceFinder::composed).toList();
  }

  private static List<Path> filesAt(Path path) throws IOException {
    if (!Files.exists(path)) {
      throw new IllegalArgumentException(path + " does not exist");
    }
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.filter(OperationFiles::isManifest).sorted().toList();
    }
  }

  private void read(String file, InputStream in, @Nullable String tenant) throws IOException {
    int before = ops.size() + emptyLists;
    for (YamlValue document : YamlValue.documents(file, in)) {
      add(document, tenant);
    }
    if (ops.size() + emptyLists == before) {
      blankFiles.add(file);
    }
  }

  private void add(YamlValue value, @Nullable String tenant) {
    if (value.isList()) {
      emptyLists += value.items().isEmpty() ? 1 : 0;
      value.items().forEach(item -> add(item, tenant));
    } else if (value.members().keySet().stream().anyMatch(LISTS::contains)
        && !value.members().containsKey("name")) {
      addWrapped(value, tenant);
    } else if (!value.isNull()) {
      addResource(value, tenant);
    }
  }

  private void addWrapped(YamlValue wrapper, @Nullable String fallback) {
    YamlValue named = wrapper.members().get("tenant");
    // A template whose variable is unset must not stand for another tenant.
    if (named != null && (named.isNull() || named.text().isBlank())) {
      throw named.error("tenant has no value; give one, or leave it out");
    }
    String tenant = named == null ? fallback : named.text();
    if (named != null
        && fallback != null
        && !fallback.equals(ResourceFinder.composed(named.text()))) {
      throw named.error(
          "this says tenant "
              + Suggestions.quote(named.text())
              + ", but "
              + Suggestions.quote(fallback)
              + " was given");
    }
    if (named != null) {
      tenants.add(ResourceFinder.composed(named.text()));
    }
    wrapper
        .members()
        .forEach(
            (key, value) -> {
              if (LISTS.contains(key)) {
                add(value, tenant);
              } else if (!List.of("tenant", "next", "cursor").contains(key)
                  && !key.startsWith("x-")) {
                throw value.error(
                    Suggestions.quote(key)
                        + " is not known here"
                        + Suggestions.choices(key, List.of("tenant", "resources", "ops", "items")));
              }
            });
  }

  private void addResource(YamlValue value, @Nullable String tenant) {
    if (!(value.toJson() instanceof ObjectNode op)) {
      throw value.error("expected a resource with 'kind' and 'name', not plain text");
    }
    if (!op.has("kind") && !op.has("name")) {
      String key =
          op.propertyNames().stream().filter(name -> !name.equals("tenant")).findFirst().orElse("");
      throw value
          .nearest(key)
          .error(
              "expected 'kind' and 'name', or a list under 'resources'"
                  + Suggestions.hint(key, List.of("resources", "ops", "items", "kind", "name")));
    }
    Optional<Kind> kind = KindName.find(op.path("kind").asString(""));
    kind.ifPresent(known -> op.put("kind", known.toString()));
    op.putIfAbsent("op", op.stringNode("put"));
    if (tenant != null && kind.filter(Kind::inTenant).isPresent()) {
      op.putIfAbsent("tenant", op.stringNode(tenant));
    }
    Integer earlier = latest.get(identity(op));
    if (earlier == null || !ResourceFinder.is("patch", op)) {
      latest.put(identity(op), ops.size());
    }
    if (earlier != null
        && op.has("name")
        && describes(value)
        && describes(sources.get(earlier))
        && !op.equals(ops.get(earlier))) {
      throw value.error(
          Suggestions.quote(op.path("name").asString(""))
              + " is described differently at "
              + sources.get(earlier).place()
              + "; rename one, or write 'op: put' here to replace that one");
    }
    ops.add(op);
    sources.add(value);
  }

  /** A resource with no {@code op} is a description, whose place among the others cannot matter. */
  private static boolean describes(YamlValue resource) {
    return !resource.members().containsKey("op");
  }
}
