package dev.tern.input.duty;

import dev.tern.confirm.Installs;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.Controllers;
import dev.tern.input.publish.GroupPublisher;
import dev.tern.node.ClusterFile;
import dev.tern.node.Member;
import dev.tern.stream.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells the lower layers who the input controllers are now, so that they follow any newcomer. */
public record VoterNews(Controllers controllers, Installs installs, GroupPublisher publisher) {
  public void addTo(Duties duties) {
    duties.every(TimeUnit.MILLISECONDS.toNanos(100), this::announce);
  }

  private void announce() {
    List<Member> voters = controllers.voters().get();
    ClusterFile file = controllers.file();
    installs.announce(
        voters.stream().map(it -> file.endpoint(it, Member.Service.CONFIRMATIONS)).toList());
    publisher.announce(
        voters.stream()
            .map(it -> new Message.Sender(it.name(), file.endpoint(it, Member.Service.GROUPS)))
            .toList());
  }
}
