package dev.tern.chassis.ovsdb;

import dev.tern.node.Identity;
import dev.tern.node.Json;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * One connection to a hypervisor's database, which follows the bridge with one datapath id. It
 * needs {@link dev.tern.node.Framing#BYTES}. The server sends a transaction's effects before its
 * answer, so the bridge is up to date when the answer comes.
 */
public final class Database implements LinkHandler {
  /** Hears from a database, on the link's loop. */
  public interface Listener {
    /** The bridge as it now is, or null if the database has none with the datapath id. */
    void seen(@Nullable Bridge bridge);

    void committed();

    /** The transaction changed nothing, because another writer came first. */
    void overtaken();

    void refused(String reason);

    /** The last call. */
    void lost(String reason);
  }

  private static final String NAME = "Open_vSwitch";
  private static final int PROBE_AT_TICK = 6;
  private static final int CLOSE_AT_TICK = 14;

  private final String switchName;
  private final long datapathId;
  private final Listener listener;
  private final JsonStream stream = new JsonStream();
  private final Mirror mirror = new Mirror();
  private @Nullable Link link;
  private boolean unwanted;
  private int silentTicks;

  public Database(String switchName, long datapathId, Listener listener) {
    this.switchName = switchName;
    this.datapathId = datapathId;
    this.listener = listener;
  }

  @Override
  public void opened(Link opened) {
    link = opened;
    String impostor = Identity.notSwitch(opened, switchName);
    if (unwanted) {
      close();
    } else if (impostor != null) {
      opened.close(impostor);
    } else {
      call("monitor", List.of(NAME, "bridges", Mirror.COLUMNS));
    }
  }

  /** Sends a transaction. The next must wait for its answer. */
  public void transact(BridgeTransaction transaction) {
    var parameters = new ArrayList<Object>(List.of(NAME));
    parameters.addAll(transaction.operations());
    call("transact", parameters);
  }

  /** To be called twice a second, so that a server that has stopped is noticed. */
  public void tick() {
    if (link != null && ++silentTicks >= CLOSE_AT_TICK) {
      link.close("it does not answer");
    } else if (silentTicks == PROBE_AT_TICK) {
      call("echo", List.of());
    }
  }

  public void close() {
    unwanted = true;
    if (link != null) {
      link.close("no longer needed");
    }
  }

  /** Each method has at most one call open, so its name serves as the call's id. */
  private void call(String method, List<?> parameters) {
    send(Map.of("id", method, "method", method, "params", parameters));
  }

  private void send(Map<String, Object> message) {
    if (link != null) {
      byte[] bytes = Json.MAPPER.writeValueAsBytes(message);
      link.send(link.buffer(bytes.length).writeBytes(bytes));
    }
  }

  @Override
  public void frame(ByteBuf bytes) {
    silentTicks = 0;
    stream.feed(ByteBufUtil.getBytes(bytes), this::handle);
  }

  private void handle(JsonNode message) {
    if (message.hasNonNull("error")) {
      throw new ProtocolException("it answered " + describe(message.get("error")));
    }
    switch (message.path("method").asString("")) {
      case "update" -> update(message.path("params").path(1));
      case "echo" -> {
        if (link != null && link.writable()) {
          send(Map.of("id", message.path("id"), "result", List.of(), "error", NullNode.instance));
        }
      }
      default -> answered(message.path("id").asString(""), message.path("result"));
    }
  }

  private void answered(String method, JsonNode result) {
    if (method.equals("monitor")) {
      update(result);
    } else if (method.equals("transact")) {
      JsonNode failure = result.valueStream().filter(r -> r.has("error")).findFirst().orElse(null);
      if (failure == null) {
        listener.committed();
      } else if (failure.path("error").asString("").equals("timed out")) {
        listener.overtaken();
      } else {
        listener.refused(describe(failure));
      }
    }
  }

  private void update(JsonNode tables) {
    mirror.update(tables);
    listener.seen(mirror.bridge(datapathId));
  }

  private static String describe(JsonNode error) {
    return error.has("details") ? error.get("details").asString("") : error.toString();
  }

  @Override
  public void closed(String reason) {
    link = null;
    listener.lost(reason);
  }
}
