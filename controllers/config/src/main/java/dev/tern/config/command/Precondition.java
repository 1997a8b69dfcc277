package dev.tern.config.command;

import dev.tern.config.field.Problem.Code;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Access;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.store.Store;
import dev.tern.model.Resource;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the target of a one-operation change must be, and must not be, for the change to go ahead:
 * HTTP's {@code If-Match} and {@code If-None-Match}. Each is null if nothing is asked.
 */
public record Precondition(@Nullable Versions match, @Nullable Versions noneMatch) {
  /** A restored cluster gives out revisions again, but under another id. */
  public record Version(long cluster, long revision) {}

  /** Any version at all, or else those listed. */
  public record Versions(boolean any, List<Version> listed) {
    private boolean contain(@Nullable Version current) {
      return current != null && (any || listed.contains(current));
    }
  }

  /** Throws a {@link Refusal}, unless it holds or the operation lacks its target anyway. */
  public void check(Store store, long cluster, Access access, Operation op) {
    try {
      access.checkWrite(op);
      Resource target = store.find(op.target());
      if (target != null || op.verb() == Verb.PUT) {
        check(target == null ? null : new Version(cluster, target.revision()));
      }
    } catch (Refusal refusal) {
      throw refusal.at(0, op.target());
    }
  }

  private void check(@Nullable Version current) {
    if (match != null && !match.contain(current)) {
      String reason = current == null ? "it does not exist" : "it has another ETag now";
      throw new Refusal(Code.REVISION, reason).in("If-Match");
    }
    if (noneMatch != null && noneMatch.contain(current)) {
      String reason = noneMatch.any ? "it exists already" : "it still has that ETag";
      throw new Refusal(Code.REVISION, reason).in("If-None-Match");
    }
  }

  void write(ByteBuf out) {
    write(out, match);
    write(out, noneMatch);
  }

  private static void write(ByteBuf out, @Nullable Versions versions) {
    out.writeBoolean(versions != null);
    if (versions != null) {
      Wire.writeList(
          out.writeBoolean(versions.any),
          versions.listed,
          (to, version) -> to.writeLong(version.cluster).writeLong(version.revision));
    }
  }

  static Precondition read(ByteBuf in) {
    return new Precondition(readVersions(in), readVersions(in));
  }

  private static @Nullable Versions readVersions(ByteBuf in) {
    return in.readBoolean()
        ? new Versions(
            in.readBoolean(),
            Wire.readList(in, from -> new Version(from.readLong(), from.readLong())))
        : null;
  }
}
