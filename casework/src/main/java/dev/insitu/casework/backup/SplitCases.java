package dev.insitu.casework.backup;

import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.CaseEdit;
import dev.insitu.protocol.proto.SavedCase;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each part of a case needs the edit that decides its status, and the {@link RestorePlanner} sees
 * only one piece. This finds that edit for the cases that go on in another piece.
 */
public final class SplitCases {
  private final Map<Long, CaseEdit> decidingById = new HashMap<>();
  private @Nullable CaseEdit deciding;
  private boolean isSplit;

  /** Show it all pieces of the backup, in their order. */
  public void note(BackupPiece piece) {
    boolean isFirst = true;
    for (SavedCase part : piece.getCases().getCasesList()) {
      isSplit = part.getContinued() && (isSplit || isFirst);
      isFirst = false;
      // A case's edits come oldest first.
      deciding =
          part.getEditsList().stream()
              .filter(CaseEdit::hasStatus)
              .reduce((earlier, later) -> later)
              .orElse(part.getContinued() ? deciding : null);
      if (isSplit && deciding != null) {
        decidingById.put(part.getHead().getId(), deciding);
      }
    }
  }

  SavedCase completed(SavedCase part) {
    CaseEdit edit = decidingById.get(part.getHead().getId());
    return edit == null ? part : part.toBuilder().addEdits(edit).build();
  }
}
