package dev.tern.cli.parts;

import dev.tern.node.Json;
import dev.tern.node.Sha256;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/**
 * The idempotency key of one of several {@link Parts}. It also tells a repeated command where to go
 * on, so the parts before it are never sent again, however long ago they were saved.
 *
 * @param before a digest of the operations before the part
 */
public record PartKey(String command, int from, int to, String before) {
  private static final Pattern FORM = Pattern.compile("(.+)/(\\d{1,9})-(\\d{1,9})/([0-9a-f]{16})");

  public static PartKey of(String command, List<ObjectNode> ops, int from, int to) {
    return new PartKey(command, from, to, digest(ops.subList(0, from)));
  }

  public static String digest(List<?> ops) {
    return Sha256.hex(Json.MAPPER.writeValueAsString(ops)).substring(0, 16);
  }

  public static Optional<PartKey> parse(String key) {
    Matcher found = FORM.matcher(key);
    return found.matches()
        ? Optional.of(
            new PartKey(
                found.group(1),
                Integer.parseInt(found.group(2)),
                Integer.parseInt(found.group(3)),
                found.group(4)))
        : Optional.empty();
  }

  public boolean fits(List<ObjectNode> ops) {
    return from <= to && from <= ops.size() && equals(of(command, ops, from, to));
  }

  @Override
  public String toString() {
    return command + "/" + from + "-" + to + "/" + before;
  }
}
