package dev.tern.consensus.net;

import dev.tern.consensus.gate.Promises;
import dev.tern.node.Endpoint;
import dev.tern.node.Identity;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Listens, before a sole member elects itself, for voters that its disk and its cluster file are
 * too old to name. They know its address, and dial it many times a second.
 */
public final class LaterVoters implements LinkHandler {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Promises disk;
  private final CompletableFuture<Optional<String>> found;
  private @Nullable Link link;

  private LaterVoters(Promises disk, CompletableFuture<Optional<String>> found) {
    this.disk = disk;
    this.found = found;
  }

  /** Blocks, and gives a voter of the disk's cluster whose log is later, if one dials. */
  public static Optional<String> await(Loop loop, Endpoint own, Promises disk) {
    var found = new CompletableFuture<Optional<String>>();
    Loop.Handle listener =
        CompletableFuture.supplyAsync(
                () -> {
                  loop.schedule(PATIENCE_NANOS, () -> found.complete(Optional.empty()));
                  return Links.serve(
                      loop, own, Identity::input, () -> new LaterVoters(disk, found));
                },
                loop)
            .join();
    return found.whenCompleteAsync((_, _) -> listener.cancel(), loop).join();
  }

  @Override
  public void opened(Link opened) {
    link = opened;
  }

  @Override
  public void frame(ByteBuf frame) {
    if (link != null && PeerLink.open(frame) == FrameType.HELLO) {
      Hello hello = Hello.read(frame);
      if (hello.cluster() == disk.cluster() && !disk.log().reaches(hello.log())) {
        found.complete(Optional.of(hello.name()));
      }
      link.close("starting");
    }
  }

  @Override
  public void closed(String reason) {}
}
