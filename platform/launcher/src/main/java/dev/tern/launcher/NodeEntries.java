package dev.tern.launcher;

import dev.tern.node.ClusterFile;
import dev.tern.node.Json;
import dev.tern.node.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Edits a layer's list in the text of a cluster file, and leaves its comments and layout alone. */
public record NodeEntries(String text, Role role) {
  private static final Pattern TO_COMMA =
      Pattern.compile("(?s)\\A((?:\\s++|//[^\\n]*+|/\\*.*?\\*/)*+),");

  private record Entry(String name, int from, int to) {}

  /** Adds the node, or replaces the entry of its name. */
  public String with(Member node) {
    for (Entry old : entries()) {
      if (old.name.equals(node.name())) {
        return text.substring(0, old.from)
            + Json.MAPPER.writeValueAsString(node)
            + text.substring(old.to);
      }
    }
    Entry last = entries().getLast();
    String indent =
        text.substring(text.substring(0, last.from).stripTrailing().length(), last.from);
    return text.substring(0, last.to)
        + ","
        + indent
        + Json.MAPPER.writeValueAsString(node)
        + text.substring(last.to);
  }

  public String without(String name) {
    List<Entry> entries = entries();
    int index = entries.stream().map(Entry::name).toList().indexOf(name);
    if (index < 0) {
      return text;
    }
    Entry gone = entries.get(index);
    if (index == 0) {
      return text.substring(0, gone.from) + lessComma(text.substring(gone.to)).stripLeading();
    }
    int before = entries.get(index - 1).to;
    String between = lessComma(text.substring(before, gone.from));
    return text.substring(0, before) + (between.isBlank() ? "" : between) + text.substring(gone.to);
  }

  private static String lessComma(String rest) {
    return TO_COMMA.matcher(rest).replaceFirst("$1");
  }

  private List<Entry> entries() {
    var entries = new ArrayList<Entry>();
    try (JsonParser parser = ClusterFile.reader().createParser(text)) {
      int from = 0;
      String name = "";
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        String path = parser.streamReadContext().pathAsPointer().toString();
        int at = (int) parser.currentTokenLocation().getCharOffset();
        boolean entry = path.matches("/" + role + "/[0-9]+");
        if (entry && token == JsonToken.START_OBJECT) {
          from = at;
        } else if (entry && token == JsonToken.END_OBJECT) {
          entries.add(new Entry(name, from, at + 1));
        } else if (token.isScalarValue() && path.endsWith("/name")) {
          name = parser.getString();
        }
      }
    }
    return entries;
  }
}
