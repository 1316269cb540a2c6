package dev.insitu.casework.backup;

import dev.insitu.protocol.proto.BackupPiece;
import dev.insitu.protocol.proto.CaseStatus;
import dev.insitu.protocol.proto.SavedCase;
import dev.insitu.protocol.proto.SavedCases;
import java.util.List;
import java.util.Optional;

/**
 * A restore goes through a backup's cases twice. Two open cases of a key become one, so an open
 * case must come after any part that closes the other.
 */
public enum RestorePass {
  ALL_BUT_OPEN_CASES,
  OPEN_CASES;

  /** What this pass restores of a piece. */
  public Optional<BackupPiece> partOf(BackupPiece piece, SplitCases split) {
    if (!piece.hasCases()) {
      return this == OPEN_CASES ? Optional.empty() : Optional.of(piece);
    }
    List<SavedCase> cases =
        piece.getCases().getCasesList().stream()
            .filter(
                it -> (it.getHead().getStatus() == CaseStatus.CASE_OPEN) == (this == OPEN_CASES))
            .map(split::completed)
            .toList();
    return Optional.of(
        BackupPiece.newBuilder().setCases(SavedCases.newBuilder().addAllCases(cases)).build());
  }
}
