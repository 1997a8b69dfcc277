package dev.tern.load;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one change does.
 *
 * @param subject edits of one subject depend on each other, so they are sent one at a time
 * @param readPath where to read the result back, if it is one resource
 */
record Edit(
    ChangeKind kind,
    String tenant,
    String subject,
    List<ObjectNode> ops,
    @Nullable String readPath) {}
