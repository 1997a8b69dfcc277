package dev.tern.input.waits;

import dev.tern.input.http.Call;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a client's {@code wait} asks for. */
public enum WaitCondition {
  /** It has no such parameter. */
  SAVED("", false, false),
  INSTALLED("installed", false, false),
  REACHABLE("reachable", true, false),
  UP("up", false, true),
  REACHABLE_AND_UP("reachable,up", true, true);

  private final String word;
  final boolean onlyReachable;
  public final boolean up;

  WaitCondition(String word, boolean onlyReachable, boolean up) {
    this.word = word;
    this.onlyReachable = onlyReachable;
    this.up = up;
  }

  public static WaitCondition ofChange(Call call) {
    return of(call, INSTALLED, REACHABLE, UP, REACHABLE_AND_UP);
  }

  /** Any other word than those allowed is a 400. */
  public static WaitCondition of(Call call, WaitCondition... allowed) {
    String text = call.request().parameter("wait");
    if (text == null) {
      return SAVED;
    }
    String word = text.strip().replaceAll("\\s*,\\s*", ",");
    for (WaitCondition each : allowed) {
      if (each.word.equalsIgnoreCase(word)) {
        return each;
      }
    }
    String words =
        Stream.of(allowed).map(each -> '"' + each.word + '"').collect(Collectors.joining(" or "));
    throw Call.invalid("wait", words, text);
  }
}
