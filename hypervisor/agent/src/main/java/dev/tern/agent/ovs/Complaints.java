package dev.tern.agent.ovs;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is wrong with this hypervisor, for {@code tern status}. Any thread may use it. */
public final class Complaints {
  /** The topic whose complaint comes before all others. */
  public static final String FIRST = "";

  private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);

  private final Map<String, String> byTopic = new TreeMap<>();

  private volatile Runnable listener = () -> {};

  public void onChange(Runnable next) {
    listener = next;
  }

  /** Null withdraws the topic's complaint. */
  public synchronized void set(String topic, @Nullable String text) {
    String before = text == null ? byTopic.remove(topic) : byTopic.put(topic, text);
    if (text != null && !text.equals(before)) {
      LOG.warn("{}", text);
    } else if (text == null && before != null) {
      LOG.info("no longer: {}", before);
    }
    if (!Objects.equals(text, before)) {
      listener.run();
    }
  }

  /** Empty if all is well. */
  public synchronized String text() {
    return String.join("; ", byTopic.values());
  }
}
