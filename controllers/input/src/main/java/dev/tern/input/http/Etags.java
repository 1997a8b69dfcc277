package dev.tern.input.http;

import dev.tern.config.command.Precondition;
import dev.tern.config.command.Precondition.Version;
import dev.tern.config.command.Precondition.Versions;
import dev.tern.node.Digests;
import dev.tern.node.http.Conditions;
import dev.tern.node.http.Response;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An ETag is {@code "CLUSTER-REVISION-DIGEST"}, where the digest is of what was printed and a list
 * has revision 0. A read compares all of it, and so notices what changes without a write. A write
 * compares the first two, which the log can decide, and so fails only for another write.
 */
public final class Etags {
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern FORM = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})-[0-9a-f]{16}");

  private Etags() {}

  public static Response tagged(Response response, long cluster, long revision, byte[] printed) {
    String digest = HEX.toHexDigits(Digests.HASH.hashBytesToLong(printed));
    return response.withHeader(
        Conditions.ETAG, "\"" + HEX.toHexDigits(cluster) + "-" + revision + "-" + digest + "\"");
  }

  public static Precondition precondition(Conditions conditions) {
    return new Precondition(versions(conditions.ifMatch()), versions(conditions.ifNoneMatch()));
  }

  /** A tag of another form is no version's. */
  private static @Nullable Versions versions(Conditions.@Nullable Tags tags) {
    return tags == null
        ? null
        : new Versions(
            tags.any(),
            tags.values().stream()
                .map(FORM::matcher)
                .filter(Matcher::matches)
                .map(
                    tag ->
                        new Version(
                            HexFormat.fromHexDigitsToLong(tag.group(1)),
                            Long.parseLong(tag.group(2))))
                .toList());
  }
}
