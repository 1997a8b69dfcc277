package dev.tern.config.command;

import dev.tern.config.schema.Access;
import dev.tern.config.store.Former;
import dev.tern.model.ConfigRecord;
import dev.tern.stream.Position;
import java.util.List;

/**
 * The accepted changes of one log entry.
 *
 * @param changes in order. Replayed as an operator's, they give the same resources
 * @param saved the changes and then the token acts, in their {@link SavedForm}
 * @param answers one for each change
 * @param callers who sent each change
 * @param altered one for each change
 * @param revoking the places of the changes that may cut off what the rules of a lost history pass
 * @param records their net effect
 * @param encoded each of {@code records} as bytes
 * @param tokenActs the tokens that were issued or revoked in the same entry
 * @param formers what each write replaced, in order
 */
public record Group(
    Position position,
    List<Change> changes,
    byte[] saved,
    List<Result.Accepted> answers,
    List<Access> callers,
    List<Altered> altered,
    List<Integer> revoking,
    List<ConfigRecord> records,
    List<byte[]> encoded,
    List<TokenAct> tokenActs,
    List<Former> formers) {}
