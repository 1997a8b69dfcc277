package dev.tern.config.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.config.table.SharedTable;
import dev.tern.model.Quota;
import dev.tern.model.Tenant;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DirectoryTest {
  @Test
  void namesMayHaveOneHash() {
    var directory =
        new Directory<TenantResources>(TenantResources::new, name -> 1 + name.hashCode() % 2);
    Map<String, Tenant> model = new HashMap<>();
    var random = new SplittableRandom(1);
    for (int key = 1; key < 2_000; key++) {
      String name = "t" + random.nextInt(8);
      long edition = SharedTable.newEdition();
      Tenant old = model.remove(name);
      if (old != null) {
        directory.remove(old, edition);
      } else {
        model.put(name, new Tenant(key, name, key, Quota.NONE, 1));
        directory.add(model.get(name), edition);
      }
      for (Tenant each : model.values()) {
        directory.toWrite(each.key(), edition);
      }
      directory = directory.copy();
      assertThat(directory.size()).isEqualTo(model.size());
      for (int i = 0; i < 8; i++) {
        TenantResources found = directory.find("t" + i);
        assertThat(found == null ? null : found.owner).isEqualTo(model.get("t" + i));
      }
    }
  }
}
