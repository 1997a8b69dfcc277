package dev.tern.logical;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.node.ClusterFile;
import dev.tern.node.Layers;
import dev.tern.node.Link;
import dev.tern.node.LinkHandler;
import dev.tern.node.Links;
import dev.tern.node.Loop;
import dev.tern.node.Member;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.MapLinks;
import dev.tern.node.map.MapPost;
import dev.tern.node.map.ShardMap;
import dev.tern.node.map.ShardNodes;
import dev.tern.node.sim.SimHost;
import dev.tern.node.sim.SimWorld;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacedInputsTest {
  private static final ClusterFile FILE = Layers.file("a", "abc", "a");

  private final SimWorld world = new SimWorld(1);

  /** It hands out maps, and notes whether a replica has asked it for groups. */
  private final class Input implements LinkHandler {
    final MapDesk desk;
    final SimHost host;
    boolean asked;

    Input(Member self) {
      desk = new MapDesk(self);
      host = world.host(self.name());
      Loop loop = desk.sharing(host.newLoop("groups"), Layer.LOGICAL);
      loop.execute(() -> Links.serve(loop, FILE.endpoint(self, Member.Service.GROUPS), () -> this));
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void frame(ByteBuf frame) {
      asked = true;
    }

    @Override
    public void closed(String reason) {}
  }

  @Test
  void anHeirLoadsFromAnInputControllerThatItsFileLacks() {
    List<Member> voters = List.of(FILE.member("input-0"), new Member("new", "new", 1000));
    var founder = new Input(voters.getFirst());
    var newcomer = new Input(voters.getLast());
    ShardMap map = ShardMap.of(FILE).numbered(1);
    founder.desk.offer(map, true, voters);
    newcomer.desk.offer(map, false, voters);
    SimHost heir = world.host("logical-2");
    var _ =
        new MapLinks(
            heir.newLoop("map"),
            FILE,
            "logical-2",
            post -> LogicalController.start(heir, FILE, "logical-2", post));
    world.run(ofSeconds(2));
    founder.host.kill();
    // A sole voter names nobody.
    newcomer.desk.offer(map, true, List.of());
    world.run(ofSeconds(2));
    newcomer.asked = false;

    newcomer.desk.offer(
        map.with(Layer.LOGICAL, 0, new ShardNodes("logical-2", null, null)).numbered(2),
        true,
        List.of());
    world.run(ofSeconds(2));
    assertThat(newcomer.asked).isTrue();
  }

  @Test
  void aFiledProxyThatHasYetToAnswerIsNotDialedPast() {
    ClusterFile file = Layers.file("ab", "abc", "a");
    Member proxy = file.member("input-1");
    SimHost proxyHost = world.host(proxy.host());
    Loop mute = proxyHost.newLoop("proxy");
    var founder = new Input(file.member("input-0"));
    mute.execute(
        () -> Links.serve(mute, file.endpoint(proxy, Member.Service.GROUPS), () -> founder));
    var behindIt = new Member("input-1", "behind", 1000);
    founder.desk.offer(
        ShardMap.of(file).numbered(1), true, List.of(file.member("input-0"), behindIt));
    var posts = new ArrayList<MapPost>();
    var _ = new MapLinks(world.host("logical-2").newLoop("map"), file, "logical-2", posts::add);
    world.run(ofSeconds(2));
    assertThat(posts.getFirst().unfiledInputs()).isEmpty();

    proxyHost.kill();
    world.run(ofSeconds(2));
    assertThat(posts.getFirst().unfiledInputs()).containsExactly(behindIt);
  }

  @Test
  void aRunningReplicaFollowsALeaderThatOnlyCalledIt() {
    var stranger = new Member("new", "new", 1000);
    var founder = new Input(FILE.member("input-0"));
    var newcomer = new Input(stranger);
    ShardMap map = ShardMap.of(FILE).numbered(1);
    founder.desk.offer(map, true, List.of());
    newcomer.desk.offer(map, true, List.of());
    SimHost node = world.host("logical-0");
    var links =
        new MapLinks(
            node.newLoop("map"),
            FILE,
            "logical-0",
            post -> LogicalController.start(node, FILE, "logical-0", post));
    world.run(ofSeconds(2));
    links.calledBy(stranger);
    world.run(ofSeconds(2));
    assertThat(newcomer.asked).as("while another leads").isFalse();

    founder.host.kill();
    world.run(ofSeconds(5));
    assertThat(newcomer.asked).isTrue();
  }
}
