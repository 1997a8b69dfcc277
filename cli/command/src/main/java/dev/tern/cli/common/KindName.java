package dev.tern.cli.common;

import dev.tern.client.TernClient;
import dev.tern.model.Kind;
import dev.tern.node.Suggestions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Kinds as people type them: singular or plural, in any case, with '-', '_' or neither. */
public final class KindName implements Iterable<String> {
  private static final List<String> PLURALS =
      Arrays.stream(Kind.values()).map(Kind::collection).toList();

  private static final Map<String, Kind> BY_WORD = new HashMap<>();

  static {
    for (Kind kind : Kind.values()) {
      BY_WORD.put(bare(kind.toString()), kind);
      BY_WORD.put(bare(kind.collection()), kind);
    }
  }

  public static Optional<Kind> find(String typed) {
    return Optional.ofNullable(BY_WORD.get(bare(typed)));
  }

  public static Kind parse(String typed) {
    return find(typed)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    Suggestions.quote(typed)
                        + " is not a kind of resource"
                        + Suggestions.choices(typed, PLURALS)));
  }

  /** The URL path of a kind's list. The tenant is ignored for switches and tenants. */
  static String path(Kind kind, String tenant) {
    return (kind.inTenant() ? "/v1/tenants/" + TernClient.escape(tenant) + "/" : "/v1/")
        + kind.collection();
  }

  public static String path(Kind kind, String tenant, String name) {
    return path(kind, tenant) + "/" + TernClient.escape(name);
  }

  /** What shell completion offers. */
  @Override
  public Iterator<String> iterator() {
    return PLURALS.iterator();
  }

  private static String bare(String word) {
    return word.toLowerCase(Locale.ROOT).replace("-", "").replace("_", "").replace(" ", "");
  }
}
