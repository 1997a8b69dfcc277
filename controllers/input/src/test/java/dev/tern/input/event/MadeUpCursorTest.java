package dev.tern.input.event;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.confirm.log.InstalledSpan;
import dev.tern.input.Inputs;
import dev.tern.input.api.CheckedApi;
import dev.tern.input.event.EventCursor.Awaited;
import dev.tern.input.event.EventCursor.Debt;
import dev.tern.input.history.ChangePlace;
import dev.tern.input.replica.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No chassis controller runs, so whatever concerns no switch counts as confirmed. */
class MadeUpCursorTest {
  @Test
  void nothingThatACursorNamesIsSaved(@TempDir Path dir) throws IOException {
    try (var inputs = new Inputs(dir, 1, Map.of())) {
      CheckedApi operator = inputs.api(0);
      operator.addTenant("victim");
      operator.addTenant("reader");
      CheckedApi reader = operator.as(operator.issueToken("reader"));
      Configuration log = inputs.controller(0).configuration();
      String untilShardsAreAway = "/v1/groups/1?wait=installed&timeout=60s";
      assertThat(operator.get(untilShardsAreAway).ok().get("installed").asBoolean()).isTrue();
      operator.get("/v1/events?from=1").ok();
      List<InstalledSpan> before = log.installed().spans();
      for (long group : List.of(log.group(), log.group() + 5)) {
        var place = new ChangePlace(group, 0);
        var owed = new ArrayList<>(Collections.nCopies(3, new Awaited(place, Debt.DATED, 0)));
        owed.add(new Awaited(new ChangePlace(group, 1), Debt.TOLD));
        var cursor = new EventCursor(log.cluster(), new ChangePlace(group + 1, 0), owed);
        reader.get("/v1/events?cursor=" + cursor).ok();
        operator.get("/v1/events?cursor=" + cursor).ok();
      }
      assertThat(log.installed().spans()).isEqualTo(before);
    }
  }
}
