package dev.tern.load;

import dev.tern.client.Answer;
import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.node.Json;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Copies the committed groups from the API to a record, going on from where the record ends. */
public final class CommittedOrder implements AutoCloseable {
  private static final int GROUPS_PER_CALL = 1000;
  private static final int GONE = 410;

  private final TernClient client;
  private final BufferedWriter out;
  private long last;

  public CommittedOrder(ApiAccess access, RecordFolder folder) throws IOException {
    if (Files.exists(folder.groups())) {
      try (Stream<String> lines = RecordFolder.lines(folder.groups())) {
        last =
            lines
                .reduce((_, next) -> next)
                .map(line -> number(Json.MAPPER.readTree(line)))
                .orElse(0L);
      }
      out = Files.newBufferedWriter(folder.groups(), StandardOpenOption.APPEND);
    } else {
      out = folder.create(folder.groups());
    }
    client = new TernClient(access, Duration.ofSeconds(5));
  }

  /** Copies groups until the thread is interrupted, riding out any outage. */
  void follow() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        if (copySome() < GROUPS_PER_CALL / 2) {
          Thread.sleep(100);
        }
      } catch (UnavailableException _) {
        // The client has already paced its tries; the groups will still be there afterwards.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Copies every group that is committed now. */
  public void catchUp() {
    long committed = lastCommitted(client);
    if (committed < last) {
      throw new IllegalStateException(
          "the record ends at group "
              + last
              + " but the cluster at "
              + committed
              + ": it is another cluster's record, or saved groups were lost");
    }
    while (last < committed) {
      copySome();
    }
  }

  static long lastCommitted(TernClient client) {
    // A node answers a read only once it has every acknowledged change, so its status is current.
    client.get("/v1/switches?limit=1");
    return client.get("/v1/status").path("committed").asLong();
  }

  private int copySome() {
    JsonNode groups = nextPage().path("groups");
    try {
      for (JsonNode group : groups) {
        if (number(group) != last + 1 && !startsHistory(last, group)) {
          throw new IllegalStateException("the API gave group " + number(group) + " after " + last);
        }
        RecordFolder.append(out, group);
        last = number(group);
      }
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return groups.size();
  }

  /** A controller that has restarted may lack history that another still has. */
  private JsonNode nextPage() {
    String path = "/v1/groups?from=" + (last + 1) + "&limit=" + GROUPS_PER_CALL;
    Answer answer = client.send("GET", path, null, "");
    UnavailableException unasked = null;
    for (int i = 0; answer.status() == GONE && i < client.access().api().size(); i++) {
      try (var one = new TernClient(client.access().only(i), Duration.ofSeconds(1))) {
        answer = one.send("GET", path, null, "");
      } catch (UnavailableException e) {
        unasked = e;
      }
    }
    if (answer.status() == GONE && unasked != null) {
      throw unasked;
    } else if (answer.status() == GONE) {
      long committed = lastCommitted(client);
      JsonNode oldest = client.get("/v1/groups?limit=1");
      long start = oldest.at("/groups/0/group").asLong(committed + 1) - 1;
      List<?> starts =
          oldest.path("histories").valueStream().filter(each -> number(each) > last).toList();
      if (starts.isEmpty() && startsHistory(last, start)) {
        starts = List.of(Map.of("group", start)); // A lower feature level keeps no list.
      }
      if (!starts.isEmpty()) {
        return Json.MAPPER.valueToTree(Map.of("groups", starts));
      }
      throw new IllegalArgumentException(
          "the checker needs the committed order from group 1, but no input controller still has"
              + " group "
              + (last + 1)
              + "; use a new cluster, or the record of its earlier load");
    }
    return answer.orThrow().json();
  }

  /** Whether a line of the record is no group, but the start of a new history. */
  private static boolean startsHistory(long last, JsonNode line) {
    return line.has("after") || startsHistory(last, number(line));
  }

  /** The same by its number alone: a new history skips to a time in microseconds. */
  public static boolean startsHistory(long last, long next) {
    return next - last > 1L << 29 && next % 1000 == 0;
  }

  private static long number(JsonNode group) {
    return group.path("group").asLong();
  }

  @Override
  public void close() throws IOException {
    client.close();
    out.close();
  }
}
